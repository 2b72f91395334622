"""Simulated game clients, servers and TCP connections on a site_network.SiteNetwork."""

import random
import struct

from site_network import ACK, FIN, RST, SYN, TCP, UDP, build_tcp, build_udp


class GenericProtocol:
    """A two-step handshake without a token. Every message starts with `magic`; the server ignores all others."""

    def __init__(self, magic):
        self.magic = magic

    def build_request(self, client_token):
        return self.magic + b"R" + client_token

    def build_confirmation(self, client_token, reply):
        return self.magic + b"C" + client_token

    def build_data(self, reply, size):
        return (self.magic + b"D" + random.randbytes(4)).ljust(size, b"\0")

    def build_answer(self, payload, server_token):
        return self.magic + b"A" + random.randbytes(4) if payload.startswith(self.magic) else None

    def is_acceptance(self, reply):
        return True


class TeeworldsProtocol:
    """The token exchange of Teeworlds 0.7."""

    def build_request(self, client_token):
        return b"\x04\0\0\xff\xff\xff\xff\x05" + client_token + bytes(508)

    def build_confirmation(self, client_token, reply):
        return b"\x04\0\0" + reply[8:12] + b"\x01" + client_token + bytes(508)

    def build_data(self, reply, size):
        return (b"\0\0\x01" + reply[8:12] + random.randbytes(4)).ljust(size, b"\0")

    def build_answer(self, payload, server_token):
        if payload.startswith(b"\x04\0\0\xff\xff\xff\xff\x05"):
            return b"\x04\0\0" + payload[8:12] + b"\x05" + server_token
        if payload.startswith(b"\x04\0\0" + server_token + b"\x01"):
            return b"\x04\0\0" + payload[8:12] + b"\x02"
        return b"\0\0\x01" + random.randbytes(12) if payload[3:7] == server_token else None

    def is_acceptance(self, reply):
        return reply[7] == 2


class SourceProtocol:
    """The challenge exchange of the Source engine."""

    def build_request(self, client_token):
        return b"\xff\xff\xff\xffq" + client_token + b"0000000000\0"

    def build_confirmation(self, client_token, reply):
        return b"\xff\xff\xff\xffk" + struct.pack("<II", 24, 3) + reply[9:13] + client_token + b"player\0\0"

    def build_data(self, reply, size):
        return (b"\x01\0\0\0" + random.randbytes(8)).ljust(size, b"\0")

    def build_answer(self, payload, server_token):
        if payload.startswith(b"\xff\xff\xff\xffq"):
            return b"\xff\xff\xff\xffA3IOZ" + server_token + payload[5:9] + struct.pack("<I", 3) + bytes(18)
        if payload.startswith(b"\xff\xff\xff\xffk") and payload[13:17] == server_token:
            return b"\xff\xff\xff\xffB" + payload[17:21] + b"0000000000\0"
        return b"\x01\0\0\0" + random.randbytes(12) if payload.startswith(b"\x01\0\0\0") else None

    def is_acceptance(self, reply):
        return reply[4:5] == b"B"


class UdpServer:
    """Counts packets by source, and answers a source's valid packets: the first 8, then every `answer_period`-th."""

    def __init__(self, network, endpoint, protocol, answer_period=1):
        self.network, self.endpoint, self.protocol, self.answer_period = network, endpoint, protocol, answer_period
        self.packet_counts, self.arrival_times = {}, {}  # `arrival_times` has only the sources that a caller adds.
        self.secret = random.getrandbits(32)
        network.handlers[UDP, endpoint] = self.handle_packet

    def handle_packet(self, packet):
        packet_count = self.packet_counts[packet.source] = self.packet_counts.get(packet.source, 0) + 1
        if packet.source in self.arrival_times:
            self.arrival_times[packet.source].append(self.network.current_time)
        if packet_count <= 8 or packet_count % self.answer_period == 0:
            token = (hash((self.secret, packet.source)) & 0xFFFFFFFF).to_bytes(4)
            if answer := self.protocol.build_answer(packet.get_udp_payload(), token):
                self.network.send_outbound(build_udp(self.endpoint, packet.source, answer))


class UdpClient:
    """Joins `server`, and repeats each handshake step every `retry_interval` seconds until `join_timeout`."""

    def __init__(self, network, endpoint, server, start_delay, retry_interval=1.0, join_timeout=5.0):
        self.network, self.endpoint, self.server, self.retry_interval = network, endpoint, server, retry_interval
        self.deadline = network.current_time + start_delay + join_timeout
        self.token, self.first_reply, self.is_joined, self.sent_count = random.randbytes(4), None, False, 0
        self.pending_payload = server.protocol.build_request(self.token)
        network.handlers[UDP, endpoint] = self.handle_reply
        network.schedule_call(start_delay, self.send_handshake, self.pending_payload)

    def send_handshake(self, payload):
        if payload is self.pending_payload and self.network.current_time < self.deadline:
            self.network.send_inbound(build_udp(self.endpoint, self.server.endpoint, payload))
            self.network.schedule_call(self.retry_interval * random.uniform(1, 1.02), self.send_handshake, payload)

    def handle_reply(self, packet):
        if self.first_reply is None:
            self.first_reply = packet.get_udp_payload()
            self.pending_payload = self.server.protocol.build_confirmation(self.token, self.first_reply)
            self.send_handshake(self.pending_payload)
        elif self.server.protocol.is_acceptance(packet.get_udp_payload()):
            self.is_joined, self.pending_payload = True, None
            self.network.handlers.pop((UDP, self.endpoint), None)

    def build_data_frame(self, payload_size):
        payload = self.server.protocol.build_data(self.first_reply, payload_size)
        return build_udp(self.endpoint, self.server.endpoint, payload)

    def send_data(self, packets_per_second):
        """Sends at random intervals with that mean rate until the run ends, starting once the client has joined."""
        if self.is_joined:
            self.network.send_inbound(self.build_data_frame(32))
            self.sent_count += 1
        self.network.schedule_call(random.uniform(0.9, 1.1) / packets_per_second, self.send_data, packets_per_second)


class TcpConnection:
    """Both ends of a TCP handshake, with three SYNs at Linux's times. Either end may be the protected one."""

    def __init__(self, network, initiator, listener, start_delay):
        self.network, self.initiator, self.listener, self.is_open = network, initiator, listener, False
        self.initiator_sequence, self.listener_sequence = random.getrandbits(31), random.getrandbits(31)
        network.handlers[TCP, initiator] = self.handle_initiator_packet
        network.handlers[TCP, listener] = lambda packet: answer_tcp_packet(network, packet)
        for delay in (0, 1, 3):
            network.schedule_call(start_delay + delay, self.send_syn)

    def send_syn(self):
        if not self.is_open:
            send_tcp(self.network, self.initiator, self.listener, SYN, self.initiator_sequence)

    def build_segment(self, offset, payload, flags=ACK):
        sequence = (self.initiator_sequence + 1 + offset) & 0xFFFFFFFF
        return build_tcp(self.initiator, self.listener, flags, sequence, self.listener_sequence + 1, payload)

    def handle_initiator_packet(self, packet):
        flags, sequence, acknowledgement = packet.get_tcp_fields()
        if flags == SYN | ACK:
            self.is_open, self.listener_sequence = True, sequence
            send_tcp(self.network, self.initiator, self.listener, ACK, acknowledgement, sequence + 1)
        elif flags == ACK and not self.is_open:  # A filter's challenge.
            send_tcp(self.network, self.initiator, self.listener, RST, acknowledgement)
            self.network.schedule_call(0.01, self.send_syn)


def send_tcp(network, source, destination, flags, sequence, acknowledgement=0):
    send_frame = network.send_outbound if source[0] in network.protected_addresses else network.send_inbound
    send_frame(build_tcp(source, destination, flags, sequence, acknowledgement))


def answer_tcp_packet(network, packet):
    """Acts as a stateless listener that answers a SYN and a FIN."""
    flags, sequence, acknowledgement = packet.get_tcp_fields()
    if flags == SYN:
        initial_sequence = hash((packet.source, sequence)) & 0x7FFFFFFF
        send_tcp(network, packet.destination, packet.source, SYN | ACK, initial_sequence, sequence + 1)
    elif flags & FIN:
        send_tcp(network, packet.destination, packet.source, FIN | ACK, acknowledgement, sequence + 1)
