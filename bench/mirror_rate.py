"""Measures what one core of a Linux router forwards without a mirror, with a whole one and with a thinned one.

Run it as root after `bench/build`. The copies leave in VXLAN over a second veth pair, whose peer discards them.
"""

import argparse
import json
from contextlib import ExitStack

from lab_runner import BUILD_DIRECTORY
from testbed import create_namespace, create_receiver, run_shell

SEAWALL = BUILD_DIRECTORY / "seawall"
ROUTER_SCRIPT = """
    sysctl -q net.ipv4.ip_forward=1; ip route add 198.18.0.0/15 via 192.0.2.3
    ip link add nodes up type veth peer name sink; ip link set sink up
    ip address add 203.0.113.1/24 dev nodes; ip neighbour add 203.0.113.2 lladdr 02:00:00:00:00:97 dev nodes
    ip link add trackers up arp off type vxlan id 2 local 203.0.113.1 remote 203.0.113.2 dstport 4789 tos 0x48
    ethtool -K trackers tx off"""


def measure_router(router: dict[str, str | int], mirror: str, flow_count: int, milliseconds: int) -> str:
    namespace, device = str(router["network_namespace"]), router["interface_name"]
    run_shell(f"tc qdisc add dev {device} clsact", namespace)
    if mirror != "none":
        action = "action mirred egress mirror dev trackers"
        run_shell(f"tc filter add dev {device} ingress protocol all u32 match u32 0 0 {action}", namespace)
    run_shell(f"'{SEAWALL}' mirror {'thin' if mirror == 'thinned' else 'whole'}", namespace)
    case = {"loop": "kernel", "path": "sockets", "player_percent": 100, "session_count": flow_count, **router}
    command = f"'{BUILD_DIRECTORY}/packet-rate' --sessions=1000 measure '{json.dumps([case])}'"
    result = json.loads(run_shell(f"{command} --milliseconds={milliseconds}"))
    status = json.loads(run_shell(f"'{SEAWALL}' mirror status --json", namespace))
    run_shell(f"tc qdisc del dev {device} clsact", namespace)
    text = result.get("error") or f"{result['packets_per_cpu_second'] / 1e6:.2f} Mpps per core"
    return f"{text}, {status['packets'] / status['copies']:.1f} packets per copy" if status["is_thinned"] else text


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with ExitStack() as cleanup:
        router = create_receiver(cleanup, create_namespace(cleanup, "sender"), "router")
        run_shell(ROUTER_SCRIPT, str(router["network_namespace"]))
        for _ in range(options.repeats):
            # The first case lasts long enough to outweigh the first packets. In the second nearly every flow is new.
            for flow_count, milliseconds in ((5000, 5000), (1_000_000, 800)):
                for mirror in ("none", "whole", "thinned"):
                    duration = milliseconds if mirror == "thinned" else 800
                    print(f"{flow_count} flows, {mirror}: {measure_router(router, mirror, flow_count, duration)}")


if __name__ == "__main__":
    main()
