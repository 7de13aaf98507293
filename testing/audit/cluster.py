"""Real daemons and mounts, each a process that is started by hand, so that an operator's mistakes can be made."""
import collections, fcntl, json, os, signal, struct, subprocess as sp, time

BIN, SCRATCH, BEGAN = os.environ['STRIPELINE'], os.environ['SCRATCH'], time.monotonic()
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587d, struct.pack('I', 2)
MOUNT_KINDS = {'plain': [], 'no-gate': ['--no-read-gate'], 'unseen': []}  # the last has a process namespace of its own, as in a container
CONFINEMENTS = {'read-only': ['--read-only'], 'subdir': ['--subdir', '/w/jail'], 'squashed': ['--root-squash']}


def say(*words): print(f'[{time.monotonic() - BEGAN:6.1f}]', *words, flush=True)
def must(output): assert not output, output
def group(x): return 5000 + (0 if x == 'm' else int(x[1:]) + (1 if x[0] == 's' else 500))


def sh(command, seconds=120):
    r = sp.run(['timeout', '-s', 'KILL', str(seconds), 'bash', '-c', command], capture_output=True, text=True)
    return (r.stdout + r.stderr).strip()


class Cluster:
    """`m` is the metadata node, `s0`.. are storage servers and `f0`.. are mounts. Each has a gid of its own, by which nft knows its packets."""
    def __init__(s, servers, code, deadline, mounts, on_exit, disk=None, trust_clocks=False, kinds=('plain',), shipped=False, power_cuts=False):
        s.kinds, s.shipped, s.power_cuts = kinds, shipped, power_cuts
        s.trust = ['--trust-clocks'] * trust_clocks
        assert os.getpid() == 1, 'start this through testing/audit/run'
        s.root, s.deadline, s.on_exit, s.p = SCRATCH + '/cluster', deadline, on_exit, {}
        s.key, s.stores = s.root + '/key', [f's{i}' for i in range(servers)]
        s.addr = {'m': '127.0.1.200:7400', **{x: f'127.0.1.{i + 1}:7400' for i, x in enumerate(s.stores)}}
        os.makedirs(s.root + '/logs')
        must(sh('ip link set lo up')), sh(f'{BIN} keygen {s.key}')
        for x in s.stores if disk else []: must(sh(f'mkdir {s.dir(x)} && mount -t tmpfs -o size={disk}m disk {s.dir(x)}'))
        for x in s.addr: s.add_disk(x), s.start(x)
        say(s.cli(f'format --servers {servers}' + (f' --code {code}' if code else ''))[:60])
        s.mnt = [s.mount(i) for i in range(mounts)]
        s.until_ok(90)

    def dir(s, x): return f'{s.root}/{x}' + '/node' * s.power_cuts
    def log(s, x): return f'{s.root}/logs/{x}.log'
    def name(s, address): return next((x for x, a in s.addr.items() if a == address), address)
    def reach(s): return ['--meta', ','.join(s.addr.values()), '--key', s.key]
    def cli(s, command, seconds=120): return sh(' '.join([BIN, command, *s.reach()]), seconds)

    def attempt(s, command, seconds=100):
        """Whether the command succeeded, and the end of what it said."""
        r = sp.run(['timeout', str(seconds), BIN, *command.split(), *s.reach()], stdin=sp.DEVNULL, capture_output=True, text=True)
        return not r.returncode, (r.stdout + r.stderr)[-400:]

    def add_disk(s, x: str) -> None:
        if s.power_cuts: must(sh(f'cd {s.root} && mkdir {x} && truncate -s 8G {x}.image && mkfs.ext4 -q -N 4096 -E lazy_journal_init=1 {x}.image')), s.power_on(x)

    def power_on(s, x: str) -> None: must(sh(f'mount -o loop,discard,noinit_itable {s.root}/{x}.image {s.root}/{x}'))

    def cut_power(s, x: str) -> None:
        """Drops all that a dead daemon had not synced."""
        disk = os.open(f'{s.root}/{x}', os.O_RDONLY)
        fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING), os.close(disk)
        must(sh(f'until umount {s.root}/{x} 2>/dev/null; do sleep .1; done')), s.power_on(x)

    def tuned(s, *flags: str) -> tuple[str, ...]: return () if s.shipped else flags

    def launch(s, x, *args, wrapper=()):
        s.p[x] = sp.Popen(['setpriv', f'--regid={group(x)}', '--clear-groups', *wrapper, BIN, *args, *s.reach()],
                          stdout=sp.DEVNULL, stderr=open(s.log(x), 'a'))

    def start(s, x):
        s.launch(x, 'meta' if x == 'm' else 'store', '--dir', s.dir(x), '--listen', s.addr[x], '--anchor-dir', s.dir(x) + '/anchors', *s.tuned('--threads', '1', '--grace', '10s'))

    def kind(s, x: str) -> str | None: return s.kinds[int(x[1:]) % len(s.kinds)] if x[0] == 'f' else None

    def mount(s, i, *flags):
        d, x = f'{s.root}/mnt{i}', f'f{i}'
        if x not in s.p: os.mkdir(d)
        flags = *flags, *MOUNT_KINDS[s.kind(x)], *s.tuned('--deadline', f'{s.deadline}s', '--threads', '2'), *s.trust
        s.launch(x, 'mount', d, '--keep-page-limit', *flags, wrapper=['unshare', '--pid', '--fork'] * (s.kind(x) == 'unseen'))
        for _ in range(300):  # a dead mount stays listed until the new one has cleared it
            if not sh(f'stat -f {d} >/dev/null && grep -q "{d} " /proc/mounts || echo no', 5): break
            time.sleep(.2)
        return d

    def send(s, sig, xs):
        s.roll_call(xs)
        for x in xs:
            if s.kind(x) != 'unseen': s.p[x].send_signal(sig)
            elif s.p[x].poll() is None: os.kill(int(sh(f'ps -o pid= --ppid {s.p[x].pid}')), sig)

    def stop(s, *xs): s.send(signal.SIGSTOP, xs)
    def cont(s, *xs): s.send(signal.SIGCONT, xs)

    def kill(s, *xs):
        s.send(signal.SIGKILL, xs)
        for x in xs: s.p[x].wait(), s.may_exit(x)
        for x in s.addr.keys() & xs if s.power_cuts else []: s.cut_power(x)

    def may_exit(s, x): s.p[x].accounted = True

    def roll_call(s, xs):
        for x in xs:
            if s.p[x].poll() is not None and not hasattr(s.p[x], 'accounted'):
                s.may_exit(x), s.on_exit(node=x, code=s.p[x].returncode, log=sh(f'tail -n 2 {s.log(x)} | cut -c1-260'))

    def status(s, seconds=5):
        """Empty if there is no answer."""
        r = sp.run(['timeout', '120', BIN, 'status', '--json', '--timeout', f'{seconds}s', *s.reach()], capture_output=True, text=True)
        try: return json.loads(r.stdout)
        except ValueError: return {}

    def brief(s):
        st = s.status()
        if 'health' not in st: return 'the metadata service gives no answer'
        states = dict(collections.Counter(x['state'] for x in st.get('servers', [])))
        return f'health={st["health"]} voters={[*map(s.name, st.get("voters", []))]} states={states} findings={st.get("findings", [])[:3]}'

    def until_ok(s, seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            st = s.status()
            if st.get('health') == 'ok' and st.get('voters_whole'): return True
            time.sleep(.7)
        return False
