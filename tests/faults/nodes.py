"""Nodes of a cluster on one machine, each with its own network, host name and process IDs.

The caller must be in new network and mount namespaces, so that no packet or mount leaves them.
"""

import filecmp
import os
import subprocess
from contextlib import contextmanager, suppress

import psutil


def run_script(script):
    subprocess.run(["sh", "-ec", script], check=True)


def create_network():
    """The calling process gets the address 10.0.0.1."""
    run_script("""
        mount -t tmpfs tmpfs /run
        ip link set lo up
        ip link add switch address 02:00:00:00:00:01 up type bridge
        ip address add 10.0.0.1/24 dev switch
    """)


def signal_process_tree(process, signal_number):
    if process.poll() is None:
        root = psutil.Process(process.pid)
        for member in [root, *root.children(recursive=True)]:
            with suppress(psutil.NoSuchProcess):
                member.send_signal(signal_number)


class Node:
    """`number` is from 2 to 99."""

    def __init__(self, number):
        self.name, self.address = f"node-{number}", f"10.0.0.{number}"
        self._hardware_address = f"02:00:00:00:00:{number:02}"
        self._processes = []
        self.power_on()

    def power_on(self):
        run_script(f"""
            ip netns add {self.name}
            ip link add {self.name} master switch up type veth peer eth0 netns {self.name}
            ip -n {self.name} address add {self.address}/24 dev eth0
            ip -n {self.name} link set eth0 address {self._hardware_address} up
            ip -n {self.name} link set lo up
        """)

    def power_off(self):
        """The link is deleted first, so that no peer sees a connection close."""
        run_script(f"ip link delete {self.name}; ip netns delete {self.name}")
        for process in self._processes:
            if process.poll() is None:
                # `unshare` exits after its child, which outlasts the rest of its PID namespace.
                for child in psutil.Process(process.pid).children():
                    with suppress(psutil.NoSuchProcess):
                        child.kill()
            process.wait(60)

    def start_process(self, command, log_path, **variables):
        prefix = f"ip netns exec {self.name} unshare --uts --pid --fork --mount-proc".split()
        prefix += ["sh", "-c", f'hostname {self.name} && "$@"', "sh"]
        environment = os.environ | variables | {"EXACTSTREAM_HOST": self.address}
        with log_path.open("ab") as log:
            process = subprocess.Popen([*prefix, *command], env=environment, stdout=log, stderr=log)
        self._processes.append(process)
        return process

    @contextmanager
    def drop_packets(self, condition):
        """Drop the incoming packets that match the nftables expression `condition`."""
        chain = f"chain input {{ type filter hook input priority 0; {condition} drop; }}"
        run_script(f"ip netns exec {self.name} nft 'table ip faults {{ {chain}; }}'")
        try:
            yield
        finally:
            run_script(f"ip netns exec {self.name} nft delete table ip faults")


class Disk:
    """An ext4 image that is mounted at `directory`, and gets only the writes that are synced."""

    def __init__(self, directory):
        self.directory, self._image = directory, directory.with_suffix(".image")
        run_script(f"mkdir -p '{directory}'; mkfs.ext4 -q -i 4096 '{self._image}' 256M >/dev/null")
        self._mount_image()

    def _mount_image(self):
        options = "loop,commit=600,noauto_da_alloc,noinit_itable"
        run_script(f"mount -o {options} '{self._image}' '{self.directory}'")

    def drop_unsynced_writes(self):
        copy = self._image.with_suffix(".copy")
        # A copy during which the kernel wrote to the image is no state that the disk ever had.
        while not (copy.exists() and filecmp.cmp(self._image, copy, shallow=False)):
            run_script(f"cp --sparse=always '{self._image}' '{copy}'")
        run_script(f"umount '{self.directory}'; mv '{copy}' '{self._image}'")
        self._mount_image()
