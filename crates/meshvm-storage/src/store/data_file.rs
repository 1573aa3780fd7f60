//! Reads and checks the structure of LMDB's file, which LMDB itself trusts and does not expose.
//!
//! The offsets are those of data version 1 on a 64-bit machine. LMDB refuses to open any other version.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use super::entry::SUMMARY_KEY;
use crate::files::report_corruption;

const META_BYTES: usize = 152;
const META_PAGE_SIZE: usize = 40;
const META_FREE_TREE: usize = 40;
const META_DATA_TREE: usize = 88;
const META_LAST_PAGE: usize = 136;
const META_TRANSACTION_ID: usize = 144;
const META_PAGE_COUNT: u64 = 2;
const NO_PAGE: u64 = u64::MAX;
/// The last pages are not in the file if their transaction has freed them again. They are far fewer than this.
const UNWRITTEN_PAGE_COUNT_MAX: u64 = 1 << 18;

const TREE_FLAGS: usize = 4;
const TREE_DEPTH: usize = 6;
const TREE_ROOT: usize = 40;

const HEADER_BYTES: usize = 16;
const HEADER_FLAGS: usize = 10;
/// In a branch or leaf, the end of the node offsets. In the first page of a large value, the number of its pages.
const HEADER_EXTENT: usize = 12;
const HEADER_NODES_START: usize = 14;
const BRANCH_FLAGS: u16 = 1;
const LEAF_FLAGS: u16 = 2;
const OVERFLOW_FLAGS: u16 = 4;

const NODE_HEADER_BYTES: usize = 8;
const LARGE_NODE_FLAGS: u16 = 1;

fn read_array<const LENGTH: usize>(bytes: &[u8], offset: usize) -> Option<[u8; LENGTH]> {
    bytes.get(offset..)?.first_chunk().copied()
}

fn read_u16(bytes: &[u8], offset: usize) -> Option<u16> {
    read_array(bytes, offset).map(u16::from_ne_bytes)
}

fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    read_array(bytes, offset).map(u32::from_ne_bytes)
}

fn read_u64(bytes: &[u8], offset: usize) -> Option<u64> {
    read_array(bytes, offset).map(u64::from_ne_bytes)
}

pub(super) fn report_page(number: u64, problem: &str) -> io::Error {
    report_corruption(format!("page {number} {problem}"))
}

/// A truncated file is damaged. An I/O error proves nothing about the data, because the device may recover.
fn read_bytes(file: &File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    file.read_exact_at(buffer, offset).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => report_corruption(format!("offset {offset} cannot be read: {error}")),
        _ => error,
    })
}

#[derive(Clone, Copy)]
pub(super) struct Tree {
    root: u64,
    depth: u16,
}

/// What the newer of the two meta pages says.
#[derive(Clone, Copy)]
pub(super) struct Commit {
    pub(super) page_bytes: usize,
    pub(super) page_count: u64,
    pub(super) data_tree: Tree,
    free_tree: Tree,
}

impl Commit {
    pub(super) fn read(file: &File) -> io::Result<Self> {
        let (mut first, mut second) = ([0; META_BYTES], [0; META_BYTES]);
        read_bytes(file, 0, &mut first)?;
        let page_bytes = read_u32(&first, META_PAGE_SIZE).unwrap_or(0);
        read_bytes(file, page_bytes.into(), &mut second)?;
        let meta = [second, first].into_iter().max_by_key(|meta| read_u64(meta, META_TRANSACTION_ID)).unwrap_or(first);
        let last_page = read_u64(&meta, META_LAST_PAGE).unwrap_or(NO_PAGE);
        let [data_tree, free_tree] = [META_DATA_TREE, META_FREE_TREE].map(|offset| Tree {
            root: read_u64(&meta, offset + TREE_ROOT).unwrap_or(NO_PAGE),
            depth: read_u16(&meta, offset + TREE_DEPTH).unwrap_or(0),
        });
        if let Some(flags @ 1..) = read_u16(&meta, META_DATA_TREE + TREE_FLAGS) {
            return Err(report_corruption(format!("the tree has the flags {flags:#x}, but was created with none")));
        }
        if !(512..=1 << 16).contains(&page_bytes)
            || read_u32(&second, META_PAGE_SIZE) != Some(page_bytes)
            || last_page > file.metadata()?.len() / u64::from(page_bytes) + UNWRITTEN_PAGE_COUNT_MAX
        {
            let problem = format!("the page size {page_bytes} or the last page {last_page} does not fit the file");
            return Err(report_corruption(problem));
        }
        Ok(Self { page_bytes: page_bytes as usize, page_count: last_page + 1, data_tree, free_tree })
    }

    fn has_page(&self, number: u64) -> bool {
        (META_PAGE_COUNT..self.page_count).contains(&number)
    }
}

/// What a walk of a tree reports.
pub(super) trait Visitor {
    /// Returns whether to read the page `number` and all below it. A large value is represented by its last page.
    fn enter_page(&mut self, number: u64) -> bool;

    /// Precedes the use of `content`. It must fail for a page that it has seen, or a cycle never ends the walk.
    fn visit_page(&mut self, number: u64, content: &[u8]) -> io::Result<()>;

    /// Gets the position in the file and the length of each value but the summary. `end` has its last 4 bytes.
    fn visit_value(&mut self, position: u64, length: usize, end: [u8; 4]) -> io::Result<()>;
}

/// A page that a walk has yet to read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Reference {
    number: u64,
    /// Present if the page is the first of a large value.
    value_length: Option<u32>,
}

pub(super) struct TreeWalk<'a> {
    file: &'a File,
    commit: Commit,
    next_level: Vec<Reference>,
    /// The number of levels from the current one down to the leaves, inclusive.
    height: u16,
    /// The position in the file of [`SUMMARY_KEY`], once the walk has met it.
    summary_position: Option<u64>,
}

impl<'a> TreeWalk<'a> {
    pub(super) fn new(file: &'a File, commit: Commit) -> Self {
        Self { file, commit, next_level: Vec::new(), height: 0, summary_position: None }
    }

    /// Reads each level in file order, and returns the position of [`SUMMARY_KEY`] if it was among the keys.
    pub(super) fn run(mut self, Tree { root, depth }: Tree, visitor: &mut impl Visitor) -> io::Result<Option<u64>> {
        self.height = depth;
        self.next_level.extend((root != NO_PAGE).then_some(Reference { number: root, value_length: None }));
        let mut page = vec![0; self.commit.page_bytes];
        while !self.next_level.is_empty() {
            let mut level = std::mem::take(&mut self.next_level);
            level.sort_unstable();
            for Reference { number, value_length } in level {
                match value_length {
                    _ if !self.commit.has_page(number) => return Err(report_page(number, "does not exist")),
                    Some(length) => self.read_large_value(number, length as usize, &mut page, visitor)?,
                    None if visitor.enter_page(number) => self.read_tree_page(number, &mut page, visitor)?,
                    None => {}
                }
            }
            self.height = self.height.saturating_sub(1);
        }
        Ok(self.summary_position)
    }

    fn locate_page(&self, number: u64) -> u64 {
        number * self.commit.page_bytes as u64
    }

    fn read_tree_page(&mut self, number: u64, page: &mut [u8], visitor: &mut impl Visitor) -> io::Result<()> {
        read_bytes(self.file, self.locate_page(number), page)?;
        visitor.visit_page(number, page)?;
        self.parse_nodes(number, page, visitor).unwrap_or_else(|| Err(report_page(number, "is malformed")))
    }

    /// Returns `None` if the page is malformed.
    fn parse_nodes(&mut self, number: u64, page: &[u8], visitor: &mut impl Visitor) -> Option<io::Result<()>> {
        let (page_flags, nodes_start) = (read_u16(page, HEADER_FLAGS)?, read_u16(page, HEADER_NODES_START)?);
        let offsets = page.get(..nodes_start.into())?.get(HEADER_BYTES..read_u16(page, HEADER_EXTENT)?.into())?;
        (read_u64(page, 0)? == number && offsets.len().is_multiple_of(2)).then_some(())?;
        matches!((page_flags, self.height, offsets.len() / 2), (BRANCH_FLAGS, 2.., 2..) | (LEAF_FLAGS, 1, 1..))
            .then_some(())?;
        let mut unassigned_bytes = page.len() - usize::from(nodes_start);
        for &offset in offsets.as_chunks().0 {
            let offset = usize::from(Some(u16::from_ne_bytes(offset)).filter(|&offset| offset >= nodes_start)?);
            let (size, node_flags) = (read_u32(page, offset)?, read_u16(page, offset + 4)?);
            let key_start = offset + NODE_HEADER_BYTES;
            let key_end = key_start + usize::from(read_u16(page, offset + 6)?);
            let key = page.get(key_start..key_end)?;
            let value_bytes = match (page_flags, node_flags) {
                (BRANCH_FLAGS, _) => 0,
                (_, LARGE_NODE_FLAGS) => size_of::<u64>(),
                _ => size as usize,
            };
            // Nodes that need more space than the page gives them overlap.
            unassigned_bytes = unassigned_bytes.checked_sub((key_end - offset + value_bytes).next_multiple_of(2))?;
            match (page_flags, node_flags) {
                (BRANCH_FLAGS, high_bits) => {
                    let number = u64::from(size) | u64::from(high_bits) << 32;
                    self.next_level.push(Reference { number, value_length: None });
                }
                (LEAF_FLAGS, LARGE_NODE_FLAGS) => {
                    self.next_level.push(Reference { number: read_u64(page, key_end)?, value_length: Some(size) })
                }
                (LEAF_FLAGS, 0) if key == SUMMARY_KEY => {
                    self.summary_position = Some(self.locate_page(number) + key_start as u64)
                }
                (LEAF_FLAGS, 0) => {
                    let end = *page.get(key_end..key_end + size as usize)?.last_chunk()?;
                    let position = self.locate_page(number) + key_end as u64;
                    if let Err(error) = visitor.visit_value(position, size as usize, end) {
                        return Some(Err(error));
                    }
                }
                _ => return None,
            }
        }
        Some(Ok(()))
    }

    fn read_large_value(
        &self,
        first: u64,
        length: usize,
        page: &mut [u8],
        visitor: &mut impl Visitor,
    ) -> io::Result<()> {
        let last = first + ((HEADER_BYTES + length - 1) / self.commit.page_bytes) as u64;
        if !visitor.enter_page(last) {
            return Ok(());
        }
        let (mut header, mut end) = ([0; HEADER_BYTES], [0; 4]);
        read_bytes(self.file, self.locate_page(first), &mut header)?;
        let end_number = first + u64::from(read_u32(&header, HEADER_EXTENT).unwrap_or(0));
        if (read_u64(&header, 0), read_u16(&header, HEADER_FLAGS)) != (Some(first), Some(OVERFLOW_FLAGS))
            || !(last + 1..=self.commit.page_count).contains(&end_number)
        {
            return Err(report_page(first, &format!("does not begin a value of {length} bytes")));
        }
        read_bytes(self.file, self.locate_page(last), page)?;
        visitor.visit_page(last, page)?;
        let position = self.locate_page(first) + HEADER_BYTES as u64;
        read_bytes(self.file, position + length as u64 - end.len() as u64, &mut end)?;
        visitor.visit_value(position, length, end)
    }
}

/// Checks the tree that lists the free pages. No read meets damage there, but it can fail every commit.
pub(super) fn verify_free_pages(file: &File, commit: Commit) -> io::Result<()> {
    struct FreeListCheck<'a> {
        file: &'a File,
        commit: Commit,
        seen_pages: std::collections::HashSet<u64>,
    }

    impl Visitor for FreeListCheck<'_> {
        fn enter_page(&mut self, _: u64) -> bool {
            true
        }

        fn visit_page(&mut self, number: u64, _: &[u8]) -> io::Result<()> {
            self.seen_pages.insert(number).then_some(()).ok_or_else(|| report_page(number, "is used twice"))
        }

        /// A value is a count, that many page numbers, and possibly unused space.
        fn visit_value(&mut self, position: u64, length: usize, _: [u8; 4]) -> io::Result<()> {
            let mut value = vec![0; length];
            read_bytes(self.file, position, &mut value)?;
            let mut words = value.as_chunks().0.iter().map(|&word| u64::from_ne_bytes(word));
            let count = words.next().unwrap_or(NO_PAGE) as usize;
            if count > words.len() || !words.take(count).all(|number| self.commit.has_page(number)) {
                return Err(report_corruption(format!("the list of free pages at offset {position} is malformed")));
            }
            Ok(())
        }
    }

    let mut check = FreeListCheck { file, commit, seen_pages: Default::default() };
    TreeWalk::new(file, commit).run(commit.free_tree, &mut check).map(drop)
}
