"""Compiles the protocol's messages at build time, so that no generated code is committed."""

import subprocess
import sys
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

FILES = ["commit", "common", "node", "read", "store"]


class CompileProtocol(BuildHookInterface):
    def initialize(self, version, build_data):
        root = Path(self.root)
        if (root / "PKG-INFO").exists():
            return  # A source distribution already has them.
        protoc = [sys.executable, "-m", "grpc_tools.protoc", "--python_out=src", "--pyi_out=src"]
        files = [f"shardroot/v1/{name}.proto" for name in FILES]
        subprocess.run([*protoc, "-I../crates/wire/proto", *files], cwd=root, check=True)
        (root / "src/shardroot/v1/__init__.py").touch()
