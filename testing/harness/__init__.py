"""What the Python rigs share. It needs only the standard library.

| Module | Gives |
|---|---|
| `launch` | Processes that end with their test, addresses, topologies and waiting |
| `usage` | What the kernel counts for a process |
| `proxy` | A TCP proxy, through which a test delays, drops or changes bytes |
| `regions` | Network namespaces that are far apart, and can be cut off |
| `disks` | File systems in image files, and their sudden death |
| `clock` | A wall clock that is wrong |
| `floor` | What a judge may require of an answer, given those before it |
"""
