"""Fuzzes a real node from its own OpenAPI description."""

import subprocess
import sys
import urllib.request
from pathlib import Path

CONFIG = Path(__file__).with_name("schemathesis.toml")


def test_the_node_does_what_its_description_says(network, tmp_path):
    command = [sys.executable, "-m", "schemathesis.cli", "--config-file", CONFIG, "run"]
    subprocess.run([*command, f"{network.joiner}/openapi.json"], cwd=tmp_path, check=True)
    urllib.request.urlopen(f"{network.joiner}/health/live", timeout=30)
