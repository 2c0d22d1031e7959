package rpc

// DeferredServer collects handlers, whose methods stay unknown to callers until Register. It is not
// safe for concurrent use.
type DeferredServer struct{ registrations []func(Server) }

// Handle implements Server.
func (s *DeferredServer) Handle(method Method, handler Handler) {
	s.registrations = append(s.registrations, func(server Server) { server.Handle(method, handler) })
}

// HandleInline implements Server.
func (s *DeferredServer) HandleInline(method Method, handler InlineHandler) {
	s.registrations = append(s.registrations, func(server Server) { server.HandleInline(method, handler) })
}

// HandleMessage implements Server.
func (s *DeferredServer) HandleMessage(method Method, handler MessageHandler) {
	s.registrations = append(s.registrations, func(server Server) { server.HandleMessage(method, handler) })
}

// Register adds the collected handlers to server.
func (s *DeferredServer) Register(server Server) {
	for _, register := range s.registrations {
		register(server)
	}
}
