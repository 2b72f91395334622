"""`seawall explain` on what real hosts and clients produce, without a cluster."""

import struct
from pathlib import Path

import pytest
from local_cluster import run_seawall
from packets import SERVER, build_udp

ETHERNET_HEADER = bytes(12) + b"\x08\x00"


@pytest.fixture
def rules_path(tmp_path: Path) -> Path:
    path = tmp_path / "rules.toml"
    path.write_text(
        'version = 1\n[[protected]]\nprefix = "198.51.100.0/24"\nservices = ["udp/7777", "udp/64738:mumble"]\n'
    )
    return path


@pytest.mark.parametrize(("payload_size", "is_malformed"), [(100, True), (4000, False), (70_000, False)])
def test_only_a_merged_segment_may_have_an_ip_length_of_zero(
    tmp_path: Path, rules_path: Path, payload_size: int, is_malformed: bool
) -> None:
    packet = build_udp("192.0.2.9", 50000, SERVER, 7777, bytes(min(payload_size, 65_000)))
    frame = ETHERNET_HEADER + packet[:2] + bytes(2) + packet[4:].ljust(payload_size, b"\0")
    header = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 262144, 1)
    (tmp_path / "join.pcap").write_bytes(header + struct.pack("<IIII", 1, 0, len(frame), len(frame)) + frame)
    output = run_seawall("explain", tmp_path / "join.pcap", "--rules", rules_path).stdout
    assert ("drop malformed" if is_malformed else "forward admitted") in output


@pytest.mark.parametrize("payload", ["00000000 0102030405060708", "01 08 80a8d6b907 10 01"])
def test_both_pings_of_mumble_are_queries(rules_path: Path, payload: str) -> None:
    flow = ("udp", "192.0.2.9:50000", f"{SERVER}:64738")
    assert "forward query" in run_seawall("explain", *flow, "--payload", payload, "--rules", rules_path).stdout
