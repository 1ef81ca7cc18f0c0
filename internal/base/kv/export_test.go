package kv

const MaxSliceLength = maxSliceLength

func (o *Overlay) MoveToTree() { o.mutations.moveToTree() }
