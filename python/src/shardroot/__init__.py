"""A client for Shardroot.

with shardroot.Client("127.0.0.1:7400") as client:
    client.commit(shardroot.Commit().put(17, "greeting", "hi").add(3, "unread", 1))
    print(client.get(17, "greeting"))
"""

from shardroot._asyncio import AsyncClient
from shardroot._blocking import Client
from shardroot._errors import (
    Conflict,
    Denied,
    Error,
    Invalid,
    Overloaded,
    Refused,
    TooOld,
    Unavailable,
    Unknown,
)
from shardroot._link import Tls
from shardroot._native import Update
from shardroot._requests import Appended, Commit, Get, Identity, Scan, appended_key
from shardroot._results import (
    Backdate,
    Change,
    Changes,
    Delete,
    DeleteRange,
    Entries,
    Entry,
    Events,
    Expire,
    Expiry,
    GroupChange,
    Head,
    Info,
    Page,
    Put,
    Reads,
    Receipt,
    Reset,
    SetRetention,
    Updates,
    Versioned,
)
from shardroot._transaction import AsyncTransaction, Transaction

__all__ = [
    "Appended",
    "AsyncClient",
    "AsyncTransaction",
    "Backdate",
    "Change",
    "Changes",
    "Client",
    "Commit",
    "Conflict",
    "Delete",
    "DeleteRange",
    "Denied",
    "Entries",
    "Entry",
    "Error",
    "Events",
    "Expire",
    "Expiry",
    "Get",
    "GroupChange",
    "Head",
    "Identity",
    "Info",
    "Invalid",
    "Overloaded",
    "Page",
    "Put",
    "Reads",
    "Receipt",
    "Refused",
    "Reset",
    "Scan",
    "SetRetention",
    "Tls",
    "TooOld",
    "Transaction",
    "Unavailable",
    "Unknown",
    "Update",
    "Updates",
    "Versioned",
    "appended_key",
]
