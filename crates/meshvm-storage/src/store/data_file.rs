//! Reads and checks the structure of LMDB's file, which LMDB itself trusts and does not expose.
//!
//! The offsets are those of data version 1 on a 64-bit machine. LMDB refuses to open any other version.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use super::entry::SUMMARY_KEY;
use crate::files::{is_cached, report_corruption, request_read_ahead};
use crate::page_loader::QUEUE_DEPTH;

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
/// Of the branch pages, the leaves and the pages of large values.
const TREE_PAGE_COUNTS: [usize; 3] = [8, 16, 24];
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
    pub(super) root: u64,
    pub(super) depth: u16,
}

/// What the newer of the two meta pages says.
#[derive(Clone, Copy)]
pub(super) struct Commit {
    pub(super) page_bytes: usize,
    pub(super) page_count: u64,
    pub(super) used_page_count: u64,
    pub(super) meta_hash: u64,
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
        let page_counts = TREE_PAGE_COUNTS.map(|offset| read_u64(&meta, META_DATA_TREE + offset).unwrap_or(0));
        Ok(Self {
            page_bytes: page_bytes as usize,
            page_count: last_page + 1,
            used_page_count: page_counts.into_iter().fold(0, u64::saturating_add),
            meta_hash: twox_hash::XxHash3_64::oneshot(&meta),
            data_tree,
            free_tree,
        })
    }

    pub(super) fn get_used_bytes(&self) -> u64 {
        self.used_page_count.min(self.page_count) * self.page_bytes as u64
    }

    pub(super) fn get_file_bytes(&self) -> u64 {
        self.page_count * self.page_bytes as u64
    }

    fn has_page(&self, number: u64) -> bool {
        (META_PAGE_COUNT..self.page_count).contains(&number)
    }
}

pub(super) fn count_value_pages(length: usize, page_bytes: usize) -> u64 {
    (HEADER_BYTES + length).div_ceil(page_bytes) as u64
}

pub(super) enum NodeTarget {
    Child(u64),
    /// It follows the key.
    InlineValue {
        length: usize,
    },
    LargeValue {
        first_page: u64,
        length: usize,
    },
}

/// A branch or a leaf. Its methods return `None` if it is malformed.
pub(super) struct TreePage<'a> {
    content: &'a [u8],
    is_leaf: bool,
    nodes_start: usize,
    pub(super) node_count: usize,
}

impl<'a> TreePage<'a> {
    /// A leaf has the `height` 1.
    pub(super) fn new(content: &'a [u8], height: u16) -> Option<Self> {
        let (flags, nodes_start) = (read_u16(content, HEADER_FLAGS)?, read_u16(content, HEADER_NODES_START)?.into());
        let offsets = content.get(..nodes_start)?.get(HEADER_BYTES..read_u16(content, HEADER_EXTENT)?.into())?;
        let node_count = offsets.len() / 2;
        (offsets.len().is_multiple_of(2)
            && matches!((flags, height, node_count), (BRANCH_FLAGS, 2.., 2..) | (LEAF_FLAGS, 1, 1..)))
        .then_some(Self { content, is_leaf: height == 1, nodes_start, node_count })
    }

    /// Returns the key and the target of the node at `index`.
    pub(super) fn read_node(&self, index: usize) -> Option<(&'a [u8], NodeTarget)> {
        let offset = usize::from(read_u16(self.content, HEADER_BYTES + 2 * index)?);
        (index < self.node_count && offset >= self.nodes_start).then_some(())?;
        let (size, flags) = (read_u32(self.content, offset)?, read_u16(self.content, offset + 4)?);
        let key_start = offset + NODE_HEADER_BYTES;
        let key_end = key_start + usize::from(read_u16(self.content, offset + 6)?);
        let target = match (self.is_leaf, flags) {
            (false, high_bits) => NodeTarget::Child(u64::from(size) | u64::from(high_bits) << 32),
            (true, 0) => NodeTarget::InlineValue { length: size as usize },
            (true, LARGE_NODE_FLAGS) => {
                NodeTarget::LargeValue { first_page: read_u64(self.content, key_end)?, length: size as usize }
            }
            (true, _) => return None,
        };
        Some((self.content.get(key_start..key_end)?, target))
    }

    /// Returns the index of the child that covers `key`, or in a leaf, of the first key that is not less.
    pub(super) fn find_node(&self, key: &[u8]) -> Option<usize> {
        // LMDB ignores the first key of a branch.
        let first_index = usize::from(!self.is_leaf);
        let mut indexes = first_index..self.node_count;
        while !indexes.is_empty() {
            let middle = indexes.start.midpoint(indexes.end);
            let order = self.read_node(middle)?.0.cmp(key);
            if order.is_lt() || (order.is_eq() && !self.is_leaf) {
                indexes.start = middle + 1;
            } else {
                indexes.end = middle;
            }
        }
        Some(indexes.start - first_index)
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
            if let Some(reference) = level.iter().find(|reference| !self.commit.has_page(reference.number)) {
                return Err(report_page(reference.number, "does not exist"));
            }
            level.retain(|&reference| visitor.enter_page(self.get_last_page(reference)));
            for (index, &Reference { number, value_length }) in level.iter().enumerate() {
                if index.is_multiple_of(QUEUE_DEPTH) {
                    self.request_pages(&level[index..level.len().min(index + QUEUE_DEPTH)]);
                }
                match value_length {
                    Some(length) => self.read_large_value(number, length as usize, &mut page, visitor)?,
                    None => self.read_tree_page(number, &mut page, visitor)?,
                }
            }
            self.height = self.height.saturating_sub(1);
        }
        Ok(self.summary_position)
    }

    fn get_last_page(&self, Reference { number, value_length }: Reference) -> u64 {
        number + value_length.map_or(0, |length| count_value_pages(length as usize, self.commit.page_bytes) - 1)
    }

    /// Lets the device read scattered pages concurrently. For dense ones, the kernel's own read-ahead is faster.
    fn request_pages(&self, references: &[Reference]) {
        let [first, .., last] = references else { return };
        if last.number - first.number > 4 * references.len() as u64
            && !is_cached(self.file, self.locate_page(last.number))
        {
            for reference in references {
                request_read_ahead(self.file, self.locate_page(reference.number), self.commit.page_bytes as u64);
            }
        }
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
        let nodes = TreePage::new(page, self.height).filter(|_| read_u64(page, 0) == Some(number))?;
        let mut unassigned_bytes = page.len() - nodes.nodes_start;
        for index in 0..nodes.node_count {
            let (key, target) = nodes.read_node(index)?;
            let key_start = key.as_ptr().addr() - page.as_ptr().addr();
            let key_end = key_start + key.len();
            let value_bytes = match target {
                NodeTarget::Child(_) => 0,
                NodeTarget::LargeValue { .. } => size_of::<u64>(),
                NodeTarget::InlineValue { length } => length,
            };
            // Nodes that need more space than the page gives them overlap.
            unassigned_bytes =
                unassigned_bytes.checked_sub((NODE_HEADER_BYTES + key.len() + value_bytes).next_multiple_of(2))?;
            match target {
                NodeTarget::Child(number) => self.next_level.push(Reference { number, value_length: None }),
                NodeTarget::LargeValue { first_page, length } => {
                    self.next_level.push(Reference { number: first_page, value_length: Some(length as u32) })
                }
                NodeTarget::InlineValue { .. } if key == SUMMARY_KEY => {
                    self.summary_position = Some(self.locate_page(number) + key_start as u64)
                }
                NodeTarget::InlineValue { length } => {
                    let end = *page.get(key_end..key_end + length)?.last_chunk()?;
                    if let Err(error) = visitor.visit_value(self.locate_page(number) + key_end as u64, length, end) {
                        return Some(Err(error));
                    }
                }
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
        let last = first + count_value_pages(length, self.commit.page_bytes) - 1;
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

/// Checks the tree that lists the free pages, and returns those. No read meets damage there, but it can fail every commit.
pub(super) fn list_free_pages(file: &File, commit: Commit) -> io::Result<Vec<u64>> {
    struct FreeListCheck<'a> {
        file: &'a File,
        commit: Commit,
        seen_pages: std::collections::HashSet<u64>,
        free_pages: Vec<u64>,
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
            if count > words.len() || !words.clone().take(count).all(|number| self.commit.has_page(number)) {
                return Err(report_corruption(format!("the list of free pages at offset {position} is malformed")));
            }
            self.free_pages.extend(words.take(count));
            Ok(())
        }
    }

    let mut check = FreeListCheck { file, commit, seen_pages: Default::default(), free_pages: Vec::new() };
    TreeWalk::new(file, commit).run(commit.free_tree, &mut check)?;
    Ok(check.free_pages)
}
