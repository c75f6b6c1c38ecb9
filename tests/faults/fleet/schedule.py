"""The seeded faults that the machines apply to their own nodes. Every machine computes the same list."""

import random
from dataclasses import dataclass

ROUND_SECONDS = 20
FINAL_SECONDS = 25  # Between the final loss of disks and the end of the load.
ROUNDS_PER_KEEPER_DISK_LOSS = 3
ROUNDS_PER_QUORUM_LOSS = 10
ACTIONS = {
    "keeper": ["kill", "stop", "freeze", "fill_disk", "shift_clock"],
    "pageserver": ["kill", "stop", "freeze", "throttle", "throttle", "wipe", "restore", "fill_disk", "shift_clock"],
    "agent": ["kill", "stop", "freeze", "wipe", "fill_disk", "shift_clock", "throttle", "freeze_computes"]
    + ["kill_computes", "kill_backends"] * 2,
    "proxy": ["kill", "stop", "freeze", "wipe"],
    "blob": ["kill", "freeze"],
    "etcd": ["kill", "freeze"],
    "controller": ["kill", "freeze"],
}
PROBABILITIES = {"keeper": 0.4, "pageserver": 0.5, "agent": 0.8, "proxy": 0.25}
DEFAULT_PROBABILITY = 0.15


@dataclass(frozen=True)
class Step:
    start: float  # Seconds from the start of the run.
    seconds: float
    host: str
    role: str
    action: str


def generate_round(generator, index, hosts):
    start = index * ROUND_SECONDS
    for role, actions in ACTIONS.items():
        action, host_count, seconds = generator.choice(actions), 1, generator.uniform(1, 14)
        if role == "keeper" and index % ROUNDS_PER_QUORUM_LOSS == 5:
            action, host_count, seconds = generator.choice(["kill", "freeze"]), len(hosts[role]) - 1, 13
        elif role == "keeper" and index % ROUNDS_PER_KEEPER_DISK_LOSS == 1:
            action = generator.choice(["wipe", "restore"])
        elif generator.random() > PROBABILITIES.get(role, DEFAULT_PROBABILITY):
            continue
        elif role in ("etcd", "controller") or (role, action) == ("pageserver", "throttle"):
            host_count = len(hosts[role])
        offset = generator.uniform(0, 5)
        for host in generator.sample(hosts[role], host_count):
            yield Step(start + offset, seconds, host, role, action)


def generate_steps(seed, seconds, hosts):
    generator, final_start = random.Random(seed), seconds - FINAL_SECONDS
    steps = [s for index in range(int(final_start // ROUND_SECONDS)) for s in generate_round(generator, index, hosts)]
    steps.append(Step(final_start, 2, generator.choice(hosts["keeper"]), "keeper", "wipe"))
    steps += [Step(final_start, 2, h, role, "wipe") for role in ("agent", "pageserver", "proxy") for h in hosts[role]]
    return sorted(steps, key=lambda step: step.start)
