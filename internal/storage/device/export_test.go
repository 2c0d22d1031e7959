package device

// SetSpaceFunction replaces the file system's figures for the IndexFS values that are created later.
func (d *Directory) SetSpaceFunction(getSpace func() (Space, error)) { d.getSpace = getSpace }
