package gateway

// RouteForm is what selects a route.
type RouteForm struct {
	Name, Method, Subresource string
	HasBucket, HasKey, IsCopy bool
}

// ListRouteForms describes every route.
func ListRouteForms() (forms []RouteForm) {
	for _, r := range routes {
		isCopy := r.resource == copyResource
		forms = append(forms, RouteForm{
			r.name, r.method, r.subresource, r.resource != serviceResource, isCopy || r.resource == objectResource, isCopy,
		})
	}
	return forms
}
