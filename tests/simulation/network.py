"""Simulated TCP connections: ordered frames, with latency, stalls, loss and resets."""

from exactstream.coordination.close_reasons import HANGUP_REASON, RESET_REASON


class Endpoint:
    """One end of a connection. It implements `Connection`."""

    def __init__(self, process, handle_frame, handle_close):
        self.process = process
        self.peer = None
        self.is_closed = False
        self.is_dropping = False  # Nothing more from this end arrives, and nobody is told.
        self.delivery_time = 0.0  # Nothing more from this end arrives earlier.
        self.keepalive_time = process.scheduler.time
        self._handle_frame = handle_frame
        self._handle_close = handle_close
        process.endpoints.append(self)

    def send_frame(self, frame):
        if not self.is_closed:
            self._transmit(self.peer._receive_frame, frame)

    def close(self):
        if not self.is_closed:
            self.is_closed = True
            self.process.endpoints.remove(self)
            self._transmit(self.peer._receive_close)

    def reset(self, reason=RESET_REASON):
        """Discard the frames in transit to this end, and report the connection as lost."""
        if not self.is_closed:
            self.close()
            self._handle_close(self, reason)

    def _transmit(self, function, *arguments):
        sender, receiver = self.process, self.peer.process
        if not receiver.is_alive:
            return
        time = sender.scheduler.time
        if sender is not receiver:
            time = max(time, sender.send_blocked_until, receiver.receive_blocked_until)
            time += sender.simulation.draw_latency()
        self.delivery_time = max(self.delivery_time, time)
        sender.scheduler.call_at(self.delivery_time, function, *arguments, process=receiver)

    def _receive_frame(self, frame):
        if not (self.is_closed or self.peer.is_dropping):
            self._handle_frame(self, frame)

    def _receive_close(self):
        if not self.peer.is_dropping:
            self.reset(HANGUP_REASON)
