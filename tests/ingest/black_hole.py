"""A relay to one node, whose connections can be made to drop every packet in silence."""

import ctypes
import socket
import struct
import threading
from contextlib import suppress

SO_ATTACH_FILTER = 26
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))  # In BPF: return 0.


class BlackHole:
    """Relays one connection."""

    def __init__(self, address):
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        host, _, port = address.rpartition(":")
        self._ends = [socket.create_connection((host, int(port)))]
        self._dropping = False
        threading.Thread(target=self._relay, daemon=True).start()

    def swallow(self):
        """From now on neither side gets a byte, an acknowledgement or a reset."""
        self._dropping = True
        for end in self._ends:
            end.setsockopt(
                socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(DROP_ALL))
            )

    def close(self):
        for end in [self._listener, *self._ends]:
            with end, suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def _relay(self):
        with suppress(OSError):
            self._ends.append(self._listener.accept()[0])
            threading.Thread(target=self._pump, args=self._ends[::-1], daemon=True).start()
            self._pump(*self._ends)

    def _pump(self, source, target):
        with suppress(OSError):
            while (data := source.recv(1 << 18)) and not self._dropping:
                target.sendall(data)
