package etcdmember

func getError[Result any](_ Result, err error) error { return err }
