#!/usr/bin/env python3
"""Promise (docs/deploying.md): hosts may be names.
Steps: five machines have names, and two of them run a name server. The one that resolv.conf lists first is cut off. The job goes on,
and `weir status` is run three times.
Control: resolv.conf lists the other first.
Cause: each lookup takes the resolver's 5 s, and a new command remembers no address."""
from lib_history import *
import ctypes, threading

CONTROL = "--control" in sys.argv
folder = isolate()


def serve_names(listener):
    """Answers at once that mN.weir.test is 10.91.0.N."""
    while True:
        question, asker = listener.recvfrom(512)
        end = question.index(b"\0", 12) + 5
        name, is_a = question[13:13 + question[12]], question[end - 4:end - 2] == b"\0\1"
        answer = b"\xc0\x0c\0\1\0\1\0\0\1\0\0\4" + bytes([10, 91, 0, int(name[1:])]) if is_a and name[1:].isdigit() else b""
        with contextlib.suppress(OSError):
            listener.sendto(question[:2] + b"\x85\x80\0\1\0" + bytes([bool(answer)]) + b"\0\0\0\0" + question[12:end] + answer, asker)


class Named(Cluster):
    def must(self, *words, **more):
        if words[0] == "configure":
            words = (*words[:2], ",".join(f"{m}.weir.test@{zone}" for m, zone in self.zones.items()), *words[3:])
            own = open("/proc/self/ns/net")
            for m in ("m4", "m5"):
                assert ctypes.CDLL(None).setns((space := open(f"/proc/{self.holders[m]}/ns/net")).fileno(), 0) == 0
                (listener := socket.socket(type=socket.SOCK_DGRAM)).bind((address(m), 53))
                threading.Thread(target=serve_names, args=(listener,), daemon=True).start()
            assert ctypes.CDLL(None).setns(own.fileno(), 0) == 0
            servers = ("m4", "m5") if CONTROL else ("m5", "m4")
            with open(f"{folder}/resolv.conf", "w") as file:
                file.write("".join(f"nameserver {address(m)}\n" for m in servers))
            subprocess.run(["mount", "--bind", f"{folder}/resolv.conf", "/etc/resolv.conf"], check=True)  # Only this script sees that.
        return super().must(*words, **more)


c = Named(folder, "12345", "--workers", 5, "--interval", "1s", "--partitions", 4)
others = ["m1", "m2", "m3", "m4"]
assert wait_for(lambda: c.epoch() > 5, 60) and wait_for(c.is_whole, 60), c.weir("status")[1]
c.cut(c.apart(["m5"], others + [CLIENTS])), c.kill("m5")
began = now()
assert socket.gethostbyname("m1.weir.test") == address("m1")
print(f"z5 is gone. Looking a name up takes {now() - began:.1f} s")
time.sleep(max(0, began + 5 - now()))
first = wait_for(lambda: c.epoch(others), 70)
goes_on = first and wait_for(lambda: c.epoch(others) > first + 1, began + 75 - now(), 1)
assert goes_on, "commits do not go on"
failures = sum(not c.status().get("epoch") for _ in range(3))
print(f"{'BUG' if failures else 'gone'}: {failures} of 3 calls of `weir status` have learnt no epoch, though the job commits")
leave(int(failures > 0))
