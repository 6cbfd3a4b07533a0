#!/usr/bin/env python3
"""Runs the simulations behind docs/capacity.md, prints its tables and draws its plots. Needs matplotlib.

usage: study.py FENWICK_BINARY OUTPUT_DIRECTORY [SECTION...]
"""

import itertools
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import matplotlib.pyplot as plt

WORKER_COUNT = 8
CHURN_PERCENTS = [0.1, 0.2, 0.5, 1, 2, 3, 5, 7, 10]
LINKS = [20, 50, 100, 300, 1000]
RETURN_SHARES = [0, 0.5, 0.9, 0.99]
POLICIES = {
    "waits for pruning (default)": "",
    "waits, 8 GiB steps": "--step 8GiB",
    "gradual, no waiting": "--step 32GiB --step-timeout 0",
    "instant": "--step 32GiB --activation instant",
}
# Eight mean lifetimes at 5% churn per hour, of which the last four are measured.
STEADY = "--nodes 2000 --duration 320h"


def simulate(arguments):
    command = [sys.argv[1], "sim", "--json", *arguments.split()]
    return json.loads(subprocess.run(command, check=True, capture_output=True).stdout)


def map_concurrently(function, items):
    items = list(items)
    with ThreadPoolExecutor(WORKER_COUNT) as pool:
        return dict(zip(items, pool.map(function, items)))


def format_time(seconds):
    return f"{seconds / 60:.0f} min" if seconds < 7200 else f"{seconds / 3600:.1f} h"


def format_percent(share):
    return f"{100 * share:.0f}%" if share >= 0.1 else f"{100 * share:.2g}%"


def print_table(header, rows):
    for row in [header, ["---"] * len(header), *rows]:
        print("| " + " | ".join(map(str, row)) + " |")
    print(flush=True)


METRICS = {
    "Nodes joining": lambda r: format_percent(r["mean"]["joining_share"]),
    "Disk fill: mean / fullest node": lambda r: f"{r['mean']['mean_fill']:.0%} / {r['mean']['fullest_fill']:.0%}",
    "Backlog per node: prune / repair, GB": lambda r: f"{r['mean']['surplus_bytes'] / 1e9:.1f} / {r['mean']['repair_bytes'] / 1e9:.0f}",
    "Time to reclaim: median / p99": lambda r: " / ".join(format_time(r["reclaim_time"][name]) for name in ("median_seconds", "p99_seconds")),
    "Reclaimed after over 30 min": lambda r: format_percent(r["reclaim_time"]["late_share"]),
    "The same after churn stops (slowest)": lambda r: f"{format_percent(r['final_reclaim_time']['late_share'])} ({format_time(r['final_reclaim_time']['max_seconds'])})",
    "Transfers, Mbit/s": lambda r: f"{r['transfer_megabits']:.0f}",
    "Gossip: records/s, kbit/s": lambda r: f"{r['member_records_per_second']:.1f}, {r['gossip_kilobits']:.0f}",
    "Keys under 5 live copies": lambda r: format_percent(r["mean"]["under_replicated_share"]),
    "Keys unwritable": lambda r: format_percent(r["mean"]["unwritable_share"]),
    "Fewest live copies": lambda r: r["fewest_live_copies"],
    "Archive lost": lambda r: format_percent(r["lost_share"]),
}


def compare_runs(runs):
    """Prints every metric for runs, which maps labels to arguments, and returns the results by label."""
    results = map_concurrently(lambda label: simulate(runs[label]), runs)
    print_table(["", *runs], [[name, *("collapses" if r["has_collapsed"] else get(r) for r in results.values())] for name, get in METRICS.items()])
    return results


def create_plot(titles, x_label):
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "fenwick", "font.size": 9, "axes.spines.top": False, "axes.spines.right": False})
    figure, panels = plt.subplots(1, len(titles), figsize=(8, 2.8), layout="constrained")
    for panel, title in zip(panels, titles):
        panel.set(xlabel=x_label)
        panel.set_title(title, fontsize=9)
        panel.grid(alpha=0.3)
    return figure, panels


def set_log_ticks(axis, ticks, labels=None):
    axis.axes.set(**{f"{axis.axis_name}scale": "log"})
    axis.set_ticks(ticks, labels or [f"{tick:g}" for tick in ticks])
    axis.set_ticks([], minor=True)


def save_plot(figure, name):
    figure.savefig(f"{sys.argv[2]}/{name}.svg", metadata={"Date": None, "Creator": None})


def find_churn_limits(scenario):
    """Returns the highest churn in percent up to which the network is safe, and up to which it also reclaims on time."""
    disk, link, return_share = scenario
    safe_limit = on_time_limit = 0
    for percent in CHURN_PERCENTS:
        result = simulate(f"--nodes 1000 --disk {disk} --link {link} --returning {return_share} --churn {percent / 100} --duration {min(1600 / percent, 8000):.0f}h")
        if result["has_collapsed"] or result["lost_share"] > 0 or max(result["mean"]["under_replicated_share"], result["mean"]["full_share"]) > 0.001:
            break
        if on_time_limit == safe_limit and result["reclaim_time"]["late_share"] <= 0.01:
            on_time_limit = percent
        safe_limit = percent
    return safe_limit, on_time_limit


def study_limits():
    limits = map_concurrently(find_churn_limits, itertools.product(["hdd", "ssd"], LINKS, RETURN_SHARES))
    print_table(["Disk", "Link, Mbit/s", *(f"{share:.0%} return" for share in RETURN_SHARES)], [
        [disk.upper(), link, *("{:g} / {:g}".format(*limits[disk, link, share]) for share in RETURN_SHARES)] for disk in ["hdd", "ssd"] for link in LINKS])
    figure, panels = create_plot(["Hard disk: highest safe churn, % per hour", "SSD: highest safe churn, % per hour"], "link speed, Mbit/s")
    for panel, disk in zip(panels, ["hdd", "ssd"]):
        for share, marker in zip(reversed(RETURN_SHARES), "o^sx"):
            panel.plot(LINKS, [limits[disk, link, share][0] or float("nan") for link in LINKS], marker=marker, markersize=4, label=f"{share:.0%} return")
        panel.axhline(5, color="gray", linestyle=":", label="target")
        set_log_ticks(panel.xaxis, LINKS)
        set_log_ticks(panel.yaxis, [0.1, 0.2, 0.5, 1, 2, 5, 10])
    figure.legend(*panels[0].get_legend_handles_labels(), loc="center right", frameon=False)
    figure.get_layout_engine().set(rect=(0, 0, 0.84, 1))
    save_plot(figure, "limits")


def study_take_over():
    events = {"join": "--joins 1", "return": "--outages 1 --downtime 8h"}
    cases = list(itertools.product(events, ["hdd", "ssd"]))
    results = map_concurrently(lambda run: simulate(f"--nodes 1000 --duration 0 {POLICIES[run[0]]} {events[run[1][0]]} --disk {run[1][1]}"), itertools.product(POLICIES, cases))
    print_table(["Take-over", *(f"{event}, {disk}" for event, disk in cases)], [
        [policy, *(format_time(results[policy, case]["reclaim_time"]["max_seconds"]) for case in cases)] for policy in POLICIES])
    percents = [0.2, 0.5, 1, 2, 3, 5]
    runs = map_concurrently(lambda run: simulate(f"--nodes 1000 {POLICIES[run[0]]} --disk {run[1]} --churn {run[2] / 100} --duration {1600 / run[2]:.0f}h"),
                            itertools.product(POLICIES, ["hdd", "ssd"], percents))
    figure, panels = create_plot(["Hard disk: surplus reclaimed after over 30 min, %", "SSD: surplus reclaimed after over 30 min, %"], "churn, % per hour")
    for panel, disk in zip(panels, ["hdd", "ssd"]):
        for policy, marker in zip(POLICIES, "o^sx"):
            series = [runs[policy, disk, percent] for percent in percents]
            panel.plot(percents, [float("nan") if r["has_collapsed"] else 100 * r["reclaim_time"]["late_share"] for r in series], marker=marker, markersize=4, label=policy)
        set_log_ticks(panel.xaxis, percents)
        panel.set_ylim(-3, 100)
    panels[1].legend(frameon=False)
    save_plot(figure, "take-over")
    compare_runs({policy: f"{STEADY} {arguments}" for policy, arguments in POLICIES.items()})


def study_timeout():
    minutes = {"2m": 2, "10m": 10, "30m": 30, "1h": 60, "2h": 120, "4h": 240, "8h": 480, "24h": 1440}
    results = compare_runs({timeout: f"{STEADY} --departure-timeout {timeout}" for timeout in minutes}).values()
    figure, panels = create_plot(["Transfers per node, Mbit/s", "Share of keys, %"], "departure timeout")
    panels[0].plot(list(minutes.values()), [r["transfer_megabits"] for r in results], marker="o", markersize=4)
    panels[0].set_ylim(bottom=0)
    for field, label, marker in [("under_replicated_share", "under 5 live copies", "o"), ("unwritable_share", "unwritable", "^")]:
        panels[1].plot(list(minutes.values()), [100 * r["mean"][field] or float("nan") for r in results], marker=marker, markersize=4, label=label)
    panels[1].legend(frameon=False)
    set_log_ticks(panels[1].yaxis, [0.001, 0.01, 0.1, 1])
    for panel in panels:
        set_log_ticks(panel.xaxis, list(minutes.values()), list(minutes))
    save_plot(figure, "timeout")


def study_repair_order():
    compare_runs({f"{order}, seed {seed}": f"{STEADY} --repair-order {order} --seed {seed}"
                  for order in ["fewest-copies", "oldest"] for seed in [1, 2, 3]})


def study_target():
    compare_runs({
        "HDD, 100 Mbit/s": "--duration 240h",
        "SSD, 100 Mbit/s": "--duration 240h --disk ssd",
        "SSD, 300 Mbit/s": "--duration 240h --disk ssd --link 300",
        "SSD, 1 Gbit/s, none return": "--duration 240h --disk ssd --link 1000 --returning 0",
        "HDD, 100 Mbit/s, 1% churn": "--churn 0.01",
        "HDD, 100 Mbit/s, 1,000 nodes": "--duration 240h --nodes 1000",
    })


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    for section in sys.argv[3:] or ["target", "limits", "take_over", "timeout", "repair_order"]:
        globals()[f"study_{section}"]()
