#!/usr/bin/env python3
"""Times the calls that the correctness fixes made dearer, on 64 servers and four mounts on this machine.

    bench/costs.py [BINARY]      # as root; BINARY defaults to target/release/stripeline, of this commit or an older one

It prints one line of figures. docs/PERFORMANCE.md compares two commits by it.
"""
import json, os, shutil, subprocess, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor

BINARY = os.path.abspath(sys.argv[1] if len(sys.argv) > 1 else 'target/release/stripeline')
MIB = 1 << 20


def run(*words):
    return subprocess.run([BINARY, *words], check=True, stdout=subprocess.PIPE, text=True).stdout


def seconds(work):
    began = time.monotonic()
    work()
    return time.monotonic() - began


def in_parallel(count, work):
    with ThreadPoolExecutor(count) as pool:
        list(pool.map(work, range(count)))


def measure(mounts):
    figures = {}

    def checkpoint(name, *flags):
        report = json.loads(run('bench', 'checkpoint', '--mounts', ','.join(mounts), '--ranks', '64', '--json', *flags))
        for phase in 'checkpoint', 'restart':
            figures[f'{name}_{phase}_MiB/s'] = report[phase]['mib_per_second']

    checkpoint('1MiB', '--slab', '64MiB+13')
    os.mkdir(f'{mounts[0]}/buffered')
    disjoint = ['--disjoint'] if '--disjoint' in run('setstripe', '--help') else []
    run('setstripe', f'{mounts[0]}/buffered', '--buffered', *disjoint)
    checkpoint('8KiB_buffered', '--slab', '32MiB+13', '--call', '8KiB', '--path', 'buffered/file')

    def write_slab(rank):
        file = os.open(f'{mounts[rank % 4]}/slabs', os.O_WRONLY | os.O_CREAT)
        for call in range(32):
            os.pwrite(file, bytes(MIB), rank * (32 * MIB + 13) + call * MIB)
        os.close(file)

    in_parallel(64, write_slab)
    figures['overwrite_MiB/s'] = 64 * 32 / seconds(lambda: in_parallel(64, write_slab))
    empty = lambda rank: os.close(os.open(f'{mounts[rank % 4]}/slabs', os.O_WRONLY | os.O_TRUNC))
    figures['512_O_TRUNC_ms'] = 1000 * seconds(lambda: in_parallel(512, empty))
    figures['truncate_ms'] = 20 * seconds(lambda: [os.truncate(f'{mounts[0]}/slabs', size + 1) for size in range(50)])
    figures['mkdir_ms'] = seconds(lambda: [os.mkdir(f'{mounts[0]}/d{nth}') for nth in range(1000)])
    figures['stat_ms'] = seconds(lambda: [os.stat(f'{mounts[1]}/d{nth}') for nth in range(1000)])

    stream = ['dd', 'if=/dev/zero', f'of={mounts[0]}/stream', 'bs=64M', 'count=8', 'status=none']
    figures['one_preloaded_write_MiB/s'] = 512 / seconds(lambda: run('run', '--', *stream))
    read = ['dd', f'if={mounts[1]}/stream', 'of=/dev/null', 'bs=8K', 'count=16384', 'status=none']
    figures['one_8KiB_read_MiB/s'] = 128 / seconds(lambda: subprocess.run(read, check=True))
    return figures


directory = tempfile.mkdtemp(dir='/var/tmp')
try:
    run('local', 'up', '--dir', directory, '--servers', '64', '--mounts', '4')
    figures = measure([f'{directory}/mnt/{nth}' for nth in range(4)])
    print(' '.join(f'{name}={value:.4g}' for name, value in figures.items()))
finally:
    run('local', 'down', '--dir', directory)
    shutil.rmtree(directory)
