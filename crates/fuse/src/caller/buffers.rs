//! Reads a call's buffers and asynchronous requests from the caller's memory. That can wait for a page fault.

use std::fs::File;
use std::io;
use std::mem::offset_of;
use std::ops::Range;
use std::os::fd::RawFd;
use std::os::unix::fs::FileExt;

use crate::caller::syscall::Call;
use crate::caller::thread::Thread;

/// `IOCB_CMD_PWRITE` and `IOCB_CMD_PWRITEV`.
const WRITES: [u16; 2] = [1, 8];

/// `IOCB_CMD_PREAD` and `IOCB_CMD_PREADV`.
const READS: [u16; 2] = [0, 7];

/// The kernel's default limit on the asynchronous requests of all processes.
const SUBMISSION_MAX: u64 = 1 << 16;

/// A longer list of asynchronous requests is not looked through, and the file is measured for each.
const REQUESTS_MAX: u64 = 256;

/// One write, as its caller asked for it.
#[derive(Clone, Copy)]
pub(crate) struct Asked {
    pub memory: Memory,
    /// The `RWF_*` flags.
    pub flags: i32,
}

#[derive(Clone, Copy)]
pub(crate) enum Memory {
    Whole(Span),
    /// An array of `iovec`, with its number of entries as the length; and the length of each of their two fields.
    Parts(Span, usize),
}

#[derive(Clone, Copy)]
pub(crate) struct Span {
    pub address: u64,
    pub length: u64,
}

/// One read or write of an `io_submit`.
pub(crate) struct Submitted {
    pub asked: Asked,
    pub descriptor: RawFd,
    pub offset: u64,
}

impl Asked {
    /// None unless the call is one plain write.
    pub(crate) fn by(call: Call) -> Option<Self> {
        let span = Span { address: call.argument(1), length: call.argument(2) };
        let (memory, flags) = match call.number {
            libc::SYS_write | libc::SYS_pwrite64 => (Memory::Whole(span), 0),
            libc::SYS_writev | libc::SYS_pwritev => (Memory::Parts(span, call.word), 0),
            libc::SYS_pwritev2 => (Memory::Parts(span, call.word), call.argument(5) as i32),
            _ => return None,
        };
        Some(Self { memory, flags })
    }

    pub(crate) fn appends(&self, has_append_flag: bool) -> bool {
        self.flags & libc::RWF_APPEND != 0 || (has_append_flag && self.flags & libc::RWF_NOAPPEND == 0)
    }
}

impl Memory {
    pub(crate) fn spans(self, memory: &File) -> io::Result<Vec<Span>> {
        match self {
            Self::Whole(span) => Ok(vec![span]),
            Self::Parts(Span { address, length }, word) => {
                let mut array = vec![0; length.min(libc::UIO_MAXIOV as u64) as usize * 2 * word];
                memory.read_exact_at(&mut array, address)?;
                let span =
                    |entry: &[u8]| Span { address: number(&entry[..word]), length: number(&entry[word..]) };
                Ok(array.chunks_exact(2 * word).map(span).collect())
            }
        }
    }
}

pub(crate) fn read_submission(memory: &File, call: Call) -> Vec<Submitted> {
    submitted(memory, call, WRITES)
}

fn submitted(memory: &File, call: Call, [whole, in_parts]: [u16; 2]) -> Vec<Submitted> {
    let parse = |request: [u8; size_of::<libc::iocb>()]| {
        let address = word(&request, offset_of!(libc::iocb, aio_buf));
        let span = Span { address, length: word(&request, offset_of!(libc::iocb, aio_nbytes)) };
        let memory = match u16::from_ne_bytes(field(&request, offset_of!(libc::iocb, aio_lio_opcode))) {
            code if code == whole => Memory::Whole(span),
            code if code == in_parts => Memory::Parts(span, call.word),
            _ => return None,
        };
        let flags = i32::from_ne_bytes(field(&request, offset_of!(libc::iocb, aio_rw_flags)));
        Some(Submitted {
            asked: Asked { memory, flags },
            descriptor: i32::from_ne_bytes(field(&request, offset_of!(libc::iocb, aio_fildes))),
            offset: word(&request, offset_of!(libc::iocb, aio_offset)),
        })
    };
    submitted_requests(memory, call).filter_map(parse).collect()
}

/// Where a call puts the bytes at these file offsets, for each of its reads that covers them, with that read's descriptor.
pub(crate) fn destinations(
    thread: Thread,
    call: Call,
    found: Range<u64>,
) -> io::Result<Vec<(RawFd, Vec<Span>)>> {
    let (memory, descriptor) = (thread.memory()?, call.descriptor(0));
    let span = Span { address: call.argument(1), length: call.argument(2) };
    let (whole, parts, offset) = (Memory::Whole(span), Memory::Parts(span, call.word), call.argument(3));
    let at_position = |buffer| Vec::from_iter(thread.position(descriptor).map(|at| (descriptor, buffer, at)));
    let reads = match call.number {
        libc::SYS_read => at_position(whole),
        libc::SYS_readv => at_position(parts),
        libc::SYS_preadv2 if offset == u64::MAX => at_position(parts),
        libc::SYS_pread64 => vec![(descriptor, whole, offset)],
        libc::SYS_preadv | libc::SYS_preadv2 => vec![(descriptor, parts, offset)],
        libc::SYS_io_submit => submitted(&memory, call, READS)
            .iter()
            .map(|it| (it.descriptor, it.asked.memory, it.offset))
            .collect(),
        _ => Vec::new(),
    };
    let locate = |(descriptor, buffer, start): (RawFd, Memory, u64)| {
        let (mut skipped, mut left) = (found.start.checked_sub(start)?, found.end - found.start);
        let mut spans = buffer.spans(&memory).ok()?;
        for span in &mut spans {
            let before = skipped.min(span.length);
            *span =
                Span { address: span.address.wrapping_add(before), length: left.min(span.length - before) };
            (skipped, left) = (skipped - before, left - span.length);
        }
        (left == 0).then_some((descriptor, spans))
    };
    Ok(reads.into_iter().filter_map(locate).collect())
}

pub(crate) fn total(spans: &[Span]) -> u64 {
    spans.iter().fold(0, |sum, span| sum.saturating_add(span.length))
}

pub(crate) fn start_of_copy(thread: Thread, call: Call) -> Option<u64> {
    let mut start = [0; 8];
    match call.argument(1) {
        0 => thread.position(call.descriptor(0)),
        address => thread.memory().ok()?.read_exact_at(&mut start, address).ok().map(|()| word(&start, 0)),
    }
}

/// The highest offset of the reads in an `io_submit`. The kernel does not say which of them it is at.
pub(crate) fn furthest_read(thread: Thread, call: Call) -> Option<u64> {
    let (count, memory) =
        (Some(call.argument(1)).filter(|&count| count <= REQUESTS_MAX)?, thread.memory().ok()?);
    let requests = Vec::from_iter(submitted_requests(&memory, call));
    let opcode = |request: &[u8]| u16::from_ne_bytes(field(request, offset_of!(libc::iocb, aio_lio_opcode)));
    let reads = requests.iter().filter(|&request| READS.contains(&opcode(request)));
    let furthest = reads.map(|request| word(request, offset_of!(libc::iocb, aio_offset))).max();
    furthest.filter(|_| requests.len() as u64 == count)
}

/// The kernel too stops at the first request that it cannot read.
fn submitted_requests(memory: &File, call: Call) -> impl Iterator<Item = [u8; size_of::<libc::iocb>()]> {
    (0..call.argument(1).min(SUBMISSION_MAX)).map_while(move |nth| {
        let (mut pointer, mut request) = (vec![0; call.word], [0; size_of::<libc::iocb>()]);
        memory.read_exact_at(&mut pointer, call.argument(2).checked_add(call.word as u64 * nth)?).ok()?;
        memory.read_exact_at(&mut request, number(&pointer)).ok().map(|()| request)
    })
}

/// A pointer or a length of a 32-bit or 64-bit program.
fn number(bytes: &[u8]) -> u64 {
    if bytes.len() == 4 { u32::from_ne_bytes(field(bytes, 0)).into() } else { word(bytes, 0) }
}

fn word(bytes: &[u8], at: usize) -> u64 {
    u64::from_ne_bytes(field(bytes, at))
}

fn field<const LENGTH: usize>(bytes: &[u8], at: usize) -> [u8; LENGTH] {
    std::array::from_fn(|nth| bytes[at + nth])
}
