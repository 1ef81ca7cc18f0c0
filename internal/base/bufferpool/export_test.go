package bufferpool

const MinSize, MaxSize = minSize, maxSize
