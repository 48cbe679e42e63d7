"""The scripts are programs, which `test_reproductions.py` runs."""

collect_ignore_glob = ["*/*.py"]


def pytest_addoption(parser):
    parser.addoption("--every-script", action="store_true", help="not only those of bugs.toml")


def pytest_configure(config):
    config.addinivalue_line("markers", "own_cores: it needs four cores that nothing else uses")
