"""The client's certificates, which follow their files."""

import base64
import codecs
import math
import re
import ssl
import time
from contextlib import suppress
from dataclasses import dataclass
from os import PathLike
from pathlib import Path

# How often the certificate files are read again.
RELOAD_SECONDS = 1.0

# OpenSSL loads more kinds of key than gRPC can connect with. These are the object identifiers of
# RSA, P-256 and P-384, in DER.
USABLE_KEYS = "06092a864886f70d010101", "06082a8648ce3d030107", "06052b81040022"
CERTIFICATE = re.compile(rb"-----BEGIN [\w ]*CERTIFICATE-----.*?-----END [\w ]+-----", re.DOTALL)


@dataclass(frozen=True)
class Tls:
    """PEM files for mutual TLS: the cluster's CA, and this client's certificate and key.

    The client follows a change of the files.
    """

    ca: str | PathLike[str]
    cert: str | PathLike[str]
    key: str | PathLike[str]


@dataclass(frozen=True)
class _Authority:
    """A certificate of the `ca` file. One that `ssl` cannot read is left to gRPC to judge."""

    pem: bytes
    subject: object = None
    issuer: object = None
    start: float = -math.inf
    end: float = math.inf


class Certificates:
    """The last set of the files that was whole and valid."""

    def __init__(self, tls: Tls) -> None:
        self._tls = tls
        self._take_up(self._read())
        self._in_date = _in_date(self._authorities)
        self._read_at = time.monotonic()
        self._is_verified = False
        with suppress(OSError):
            self._is_verified = _verifies(self._load())

    @property
    def pems(self) -> list[bytes]:
        """The files, less the authorities that are out of date.

        gRPC takes the first issuer of a name whatever its dates, and looks only in a handshake.
        """
        ca, *own = self._files
        # Given none, it would trust the system's.
        if 0 < len(self._in_date) < len(self._authorities):
            ca = b"\n".join(it.pem for it in self._in_date)
        return [ca, *own]

    def reload(self) -> bool:
        """Reads the files again if that is due, and says whether a new set is in use."""
        if time.monotonic() < self._read_at + RELOAD_SECONDS:
            return False
        self._read_at = time.monotonic()
        before = self._files, self._in_date
        # While the files are half replaced they are missing or do not match, and the old ones stay.
        with suppress(OSError, ValueError):
            if (pems := self._read()) != self._files:
                # A set that never passed is no measure: the nodes may trust other authorities.
                is_verified = _verifies(self._load())
                if (is_verified or not self._is_verified) and pems == self._read():
                    self._take_up(pems)
                    self._is_verified = is_verified
        self._in_date = _in_date(self._authorities)
        return (self._files, self._in_date) != before

    def _take_up(self, pems: list[bytes]) -> None:
        self._files = pems
        self._authorities = [_parse(pem) for pem in CERTIFICATE.findall(pems[0])]

    def _read(self) -> list[bytes]:
        paths = self._tls.ca, self._tls.key, self._tls.cert
        pems = [Path(path).read_bytes().removeprefix(codecs.BOM_UTF8) for path in paths]
        # RSA's own format has no identifier.
        for key in re.findall(rb"(?<!RSA) PRIVATE KEY-----([\sA-Za-z0-9+/=]+)-----END", pems[1]):
            if not any(bytes.fromhex(kind) in base64.b64decode(key) for kind in USABLE_KEYS):
                raise ValueError(
                    f"gRPC cannot use {self._tls.key}, as with Ed25519 or RSA-PSS: "
                    "give a plain RSA, P-256 or P-384 key"
                )
        return pems

    def _load(self) -> tuple[ssl.SSLContext, ssl.SSLContext]:
        client = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        client.check_hostname, client.verify_mode = False, ssl.CERT_NONE
        server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        server.verify_mode = ssl.CERT_REQUIRED
        server.load_verify_locations(self._tls.ca)
        for context in client, server:
            context.load_cert_chain(self._tls.cert, self._tls.key, password="")
        return client, server


def _parse(pem: bytes) -> _Authority:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    with suppress(OSError, ValueError):
        context.load_verify_locations(cadata=pem.decode("ascii"))
        for it in context.get_ca_certs():
            dates = (ssl.cert_time_to_seconds(str(it[end])) for end in ("notBefore", "notAfter"))
            return _Authority(pem, it["subject"], it["issuer"], *dates)
    return _Authority(pem)


def _in_date(listed: list[_Authority]) -> list[_Authority]:
    """Also leaves out those whose listed issuers are all left out, which would pass for roots."""
    kept = [it for it in listed if it.start <= time.time() <= it.end]
    while True:
        gone = {it.subject for it in listed} - {it.subject for it in kept}
        if not any(it.issuer in gone for it in kept):
            return kept
        kept = [it for it in kept if it.issuer not in gone]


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
