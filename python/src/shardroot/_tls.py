"""The client's certificates, which follow their files."""

import codecs
import ssl
import time
from contextlib import suppress
from dataclasses import dataclass
from os import PathLike
from pathlib import Path

# How often the certificate files are read again.
RELOAD_SECONDS = 1.0


@dataclass(frozen=True)
class Tls:
    """PEM files for mutual TLS: the cluster's CA, and this client's certificate and key.

    The client follows a change of the files.
    """

    ca: str | PathLike[str]
    cert: str | PathLike[str]
    key: str | PathLike[str]


class Certificates:
    """The last set of the files that was whole and valid."""

    def __init__(self, tls: Tls) -> None:
        self._tls = tls
        self.pems = self._read()
        self._read_at = time.monotonic()
        self._is_verified = False
        with suppress(OSError):
            self._is_verified = _verifies(self._load())

    def reload(self) -> bool:
        """Reads the files again if that is due, and says whether a new set is in use."""
        if time.monotonic() < self._read_at + RELOAD_SECONDS:
            return False
        self._read_at = time.monotonic()
        # While the files are half replaced they are missing or do not match, and the old ones stay.
        with suppress(OSError):
            if (pems := self._read()) != self.pems:
                # A set that never passed is no measure: the nodes may trust other authorities.
                is_verified = _verifies(self._load())
                if (is_verified or not self._is_verified) and pems == self._read():
                    self.pems, self._is_verified = pems, is_verified
                    return True
        return False

    def _read(self) -> list[bytes]:
        paths = self._tls.ca, self._tls.key, self._tls.cert
        return [Path(path).read_bytes().removeprefix(codecs.BOM_UTF8) for path in paths]

    def _load(self) -> tuple[ssl.SSLContext, ssl.SSLContext]:
        client = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        client.check_hostname, client.verify_mode = False, ssl.CERT_NONE
        server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        server.verify_mode = ssl.CERT_REQUIRED
        server.load_verify_locations(self._tls.ca)
        for context in client, server:
            context.load_cert_chain(self._tls.cert, self._tls.key, password="")
        return client, server


def _verifies(contexts: tuple[ssl.SSLContext, ssl.SSLContext]) -> bool:
    """Whether the server takes the client's certificate. A handshake is how `ssl` can tell."""
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    client, server = contexts[0].wrap_bio(down, up), contexts[1].wrap_bio(up, down, True)
    try:
        for side in client, server, client:
            with suppress(ssl.SSLWantReadError):
                side.do_handshake()
        server.do_handshake()
    except ssl.SSLError:
        return False
    return True
