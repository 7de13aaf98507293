//! Reed-Solomon over GF(2^8) with the polynomial 0x11d, byte for byte as ISA-L computes it.
//!
//! Up to two parity columns are RAID-6's P and Q, which makes 1+2 three plain copies. More come from
//! a Cauchy matrix, for which any k columns decode at every size. The arithmetic is `rusty_erasure`'s,
//! which picks GFNI, AVX2, SSSE3, NEON or scalar code at run time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use rusty_erasure::Matrix;
use rusty_erasure::kernel::Kernels;

use crate::Code;

/// How many coders a thread remembers. Making one inverts a matrix, which costs more than decoding a fragment with it.
const REMEMBERED_MAX: usize = 1024;

/// A code, and for a decoder its sources and its targets.
type Purpose = (Code, Option<(Vec<usize>, Vec<usize>)>);

thread_local! {
    static REMEMBERED: RefCell<BTreeMap<Purpose, Rc<Coder>>> = const { RefCell::new(BTreeMap::new()) };
}

/// Computes some columns of a codeword from k others.
pub(crate) struct Coder {
    kernels: Kernels,
    /// A coefficient for each source and target, target by target, expanded for `kernels`.
    tables: Vec<u8>,
}

impl Coder {
    /// From the data columns to the parity columns, less those of the spare seats.
    pub fn parity(code: Code) -> Rc<Coder> {
        remembered((code, None), || Coder::new(&generator(code).parity_bytes()[..code.losses() * code.k()]))
    }

    /// From k different columns to any others.
    pub fn decoder(code: Code, sources: &[usize], targets: &[usize]) -> Rc<Coder> {
        remembered((code, Some((sources.to_vec(), targets.to_vec()))), || {
            let generator = generator(code);
            let rows = generator
                .select_rows(sources)
                .and_then(|known| generator.select_rows(targets)?.multiply(&known.invert()?))
                .expect("any k different columns determine the codeword");
            Coder::new(rows.as_bytes())
        })
    }

    fn new(coefficients: &[u8]) -> Coder {
        let kernels = rusty_erasure::best_kernels();
        Coder { tables: (kernels.init)(coefficients), kernels }
    }

    /// Fills `targets`, which are zeroed and equally long. Sources are cut or zero-padded to match.
    pub fn apply(&self, sources: &[&[u8]], targets: &mut [&mut [u8]]) {
        let len = targets[0].len();
        if sources.iter().all(|source| source.len() == len) {
            return (self.kernels.encode)(&self.tables, sources, targets);
        }
        // Padding adds nothing to a sum, so each source is added over its own length alone.
        let mut tables = self.tables.chunks(self.kernels.table_bytes);
        for target in targets {
            for (source, table) in sources.iter().zip(&mut tables) {
                let shared = source.len().min(len);
                if shared > 0 {
                    (self.kernels.mad)(table, &source[..shared], &mut target[..shared]);
                }
            }
        }
    }
}

fn remembered(purpose: Purpose, make: impl FnOnce() -> Coder) -> Rc<Coder> {
    REMEMBERED.with_borrow_mut(|coders| {
        if coders.len() >= REMEMBERED_MAX {
            coders.clear();
        }
        coders.entry(purpose).or_insert_with(|| Rc::new(make())).clone()
    })
}

/// The n x k matrix that takes the data columns to all the columns.
fn generator(code: Code) -> Matrix {
    let build = if code.m() <= 2 { Matrix::reed_solomon } else { Matrix::cauchy };
    build(code.k(), code.m()).expect("every code fits the field")
}
