package health

func getError[Result any](_ Result, err error) error { return err }
