# What each kind of flood costs a filter

One filter with one worker, 5,000 sessions, and a flood from random sources at 4,096 servers. Nanoseconds of the worker per packet, the kernel included.
One run each, on a machine with a load average of about 100 and 6 to 8% steal time, so only the order is reliable.

| Kind | 0.4 Mpps, not shedding | 5 Mpps, shedding |
|---|---|---|
| `fragment`, with its budget | 1,163 | 192 |
| `blind_handshake` | | 152 |
| `malformed` | 396 | 136 |
| `syn` | 892 | 133 |
| `udp_connect` | 880 | 132 |
| `ack` | | 129 |
| `query` | 1,111 | 127 |
| `udp_data` | 894 | 120 |
| `syn_ack` | | 118 |
| `reflection` | | 65 |
