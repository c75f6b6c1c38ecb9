"""Signals the process trees of nodes and computes."""

import contextlib
import re
import signal

import psutil

from support.waiting import wait_until


def list_process_tree(pid):
    """Returns the process and its descendants, or nothing if it has exited."""
    try:
        root = psutil.Process(pid)
        return [root, *root.children(recursive=True)]
    except psutil.NoSuchProcess:
        return []


def find_processes(pid, title):
    """Returns the processes of the tree whose command line matches the regular expression title."""
    processes = []
    for process in list_process_tree(pid):
        with contextlib.suppress(psutil.NoSuchProcess):
            if re.search(title, " ".join(process.cmdline())):
                processes.append(process)
    assert processes, f"no process matches {title}"
    return processes


def send_signal(processes, signal_number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def is_running(process):
    try:
        return process.is_running() and (process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1)
    except psutil.NoSuchProcess:
        return False


def freeze_tree(pid):
    """Stops the process and its descendants, and returns them for resume_processes."""
    send_signal(list_process_tree(pid), signal.SIGSTOP)
    processes = list_process_tree(pid)  # Includes children that were forked during the first pass.
    send_signal(processes, signal.SIGSTOP)
    return processes


def resume_processes(processes):
    send_signal(processes, signal.SIGCONT)


def kill_tree(pid):
    """Kills the process and its descendants, and waits until they have exited."""
    processes = freeze_tree(pid)
    send_signal(processes, signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, processes)), f"the exit of process {pid}", interval=0.005)
