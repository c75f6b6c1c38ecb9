"""Signals the process trees of nodes and computes."""

import contextlib
import re
import signal
from pathlib import Path

import psutil

from support.waiting import wait_until


def list_process_tree(pid):
    """Returns the process and its descendants, or nothing if it has exited."""
    try:
        processes = [psutil.Process(pid)]
    except psutil.NoSuchProcess:
        return []
    # psutil's children() reads every process of the machine, which takes seconds under load.
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread_directory in list(Path(f"/proc/{pid}/task").iterdir()):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                for child_pid in (thread_directory / "children").read_text().split():
                    processes += list_process_tree(int(child_pid))
    return processes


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


def send_stop_to_tree(pid):
    send_signal(list_process_tree(pid), signal.SIGSTOP)
    processes = list_process_tree(pid)  # Includes children that were forked during the first pass.
    send_signal(processes, signal.SIGSTOP)
    return processes


def has_running_thread(process):
    """A thread in an uninterruptible wait, as in vfork, stops before its next instruction."""
    states = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread_directory in list(Path(f"/proc/{process.pid}/task").iterdir()):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                states.append((thread_directory / "stat").read_text().rpartition(") ")[2][0])
    return "R" in states or "S" in states


def freeze_tree(pid):
    """Stops the process and its descendants, and returns them for resume_processes.

    SIGSTOP wakes one thread, and the others keep serving requests until the kernel has scheduled that one.
    """
    processes = send_stop_to_tree(pid)

    def check_stopped():
        # A process that somebody else has resumed gets the signal again.
        running_processes = list(filter(has_running_thread, processes))
        send_signal(running_processes, signal.SIGSTOP)
        return not running_processes

    wait_until(check_stopped, f"the stop of process {pid} and its descendants", interval=0.002)
    return processes


def resume_processes(processes):
    send_signal(processes, signal.SIGCONT)


def kill_trees(pids):
    """Kills the processes and their descendants, and waits until they have exited."""
    processes = [process for pid in pids for process in send_stop_to_tree(pid)]
    send_signal(processes, signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, processes)), f"the exit of processes {pids}", interval=0.005)


def kill_tree(pid):
    kill_trees([pid])
